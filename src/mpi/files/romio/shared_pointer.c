/* The one piece of ours in ROMIO's library. It exports a function that is hidden there. */
void ADIO_Get_shared_fp(void* file, long long units, long long* before, int* code);

__attribute__((visibility("default"))) void MPIR_Romio_shared_fp(void* file, long long units,
                                                                 long long* before, int* code) {
  ADIO_Get_shared_fp(file, units, before, code);
}
