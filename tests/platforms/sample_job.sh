# sample_digest SLUICE MAIN_JOB: runs the job that every platform must get right, on two nodes whose
# pools overflow, and prints the digest of its results.
sample_digest() {
  output=$("$1" run -n 4 --local-nodes 2 --pool 16K "$2" --steps 20 --late-every 5 < /dev/null) &&
    echo "$output" | awk '$1 == "digest" { print $2; found = 1 } END { exit !found }'
}
