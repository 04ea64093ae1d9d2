# A message that arrived during the capture of a CUDA graph ended the job

**Found by.** An independent tester of GPU buffers, who added a rule to the stand-in for CUDA's driver.

**How it showed.** "could not copy a GPU buffer", although the graph had nothing to do with the buffer. An H200 confirmed it, with
`CUDA_ERROR_STREAM_CAPTURE_UNSUPPORTED`.

**Cause.** NVIDIA's page on `cuThreadExchangeStreamCaptureMode` says that a capture in the default mode forbids potentially unsafe calls on
every thread. It does not list them. The stand-in counts waiting for a stream and pinning memory among them, and we do both.

**Fix.** `EnteredContext` puts the thread into the relaxed mode for as long as we use a context, and restores its mode afterwards, as that page advises.

**Test.** `gpu.Streams`, with a capture on a blocking, a nonblocking and the per-thread stream. It passed on the H200 too.

**Cost.** Two more calls of the driver for each piece.
