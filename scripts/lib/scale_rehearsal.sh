# shellcheck shell=bash
# The whole scale test on loopback: 6 hosts of 2 nodes each, and 2 clients. Sourced by scripts/scale-test.
# shellcheck disable=SC2154 # scripts/scale-test sets script_path, project_directory and launcher.

run_on_server() {
  local number=$1
  shift
  THIS_HOST=$address_prefix.$number NODE_DIRECTORY=$directory/server$number \
    OUTPUT_DIRECTORY=$directory/results/server$number "$script_path" "$@"
}

run_on_client() {
  local index=$1
  shift
  CLIENT_INDEX=$index NODE_DIRECTORY=$directory/client$index OUTPUT_DIRECTORY=$directory/results/client$index \
    "$script_path" "$@"
}

# Starts both clients, and returns when they measure.
start_traffic() {
  local index
  traffic_name=$1 traffic_pids=()
  for index in 0 1; do
    run_on_client "$index" traffic "$@" --rate 2000 --warm-up-seconds 3 --sessions 1 &
    traffic_pids+=($!)
  done
  until grep -qs '^measure' "$directory/results/client0/$1.log" || ! kill -0 "${traffic_pids[0]}"; do
    sleep 0.5
  done
}

wait_for_traffic() {
  local pid
  for pid in "${traffic_pids[@]}"; do
    wait "$pid"
  done
  cat "$directory/results/client0/$traffic_name.txt"
}

stop_servers() {
  local server_directory
  for server_directory in "$directory"/server*; do
    "$launcher" cluster stop --directory "$server_directory" --kill >&2 || true
  done
}

# Arguments: an empty directory, and a loopback prefix such as 127.0.20.
rehearse_test() {
  directory=${1:?expected DIRECTORY ADDRESS_PREFIX} address_prefix=${2:?expected DIRECTORY ADDRESS_PREFIX}
  export HOSTS_FILE=$directory/hosts ROW_COUNT=30000 PROFILE=projected SEED=$RANDOM CLIENT_COUNT=2
  local number machine start_pids=()
  mkdir -p "$directory"
  for number in {1..6}; do
    echo "$address_prefix.$number rack$(((number - 1) % 3 + 1)) 2"
  done >"$HOSTS_FILE"
  run_on_server 1 init --ranges 256
  for machine in server{2..6} client{0,1}; do
    mkdir "$directory/$machine"
    cp -Rp "$directory/server1/cluster" "$directory/$machine"
  done
  trap stop_servers EXIT
  for number in {1..6}; do
    run_on_server "$number" start --memory 640m --node-down-timeout 40s &
    start_pids+=($!)
  done
  wait "${start_pids[@]}"

  start_traffic skip --seconds 15 --no-final-check
  run_on_client 0 skip-write "$address_prefix.3"
  wait_for_traffic

  start_traffic loss --seconds 60 --no-final-check
  run_on_client 0 watch-recovery 300 &
  local watch_pid=$!
  OUTPUT_DIRECTORY=$directory/results/client0 log_event "machine lost"
  "$launcher" cluster stop --directory "$directory/server6" --kill
  wait "$watch_pid"
  wait_for_traffic

  start_traffic build --seconds 20 --no-final-check
  run_on_client 0 build &
  local build_pid=$!
  sleep 3
  run_on_server 4 crash 1
  wait "$build_pid"
  wait_for_traffic

  run_on_server 5 damage 2
  start_traffic repair --seconds 20 --no-final-check --no-reads
  run_on_client 0 repair
  wait_for_traffic

  start_traffic final --seconds 5
  wait_for_traffic
  run_on_client 0 repair --dry-run
  "$project_directory/scripts/scale-report" "$directory/results" --plot loss "$directory/results/loss.svg"
}
