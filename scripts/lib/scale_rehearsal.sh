# shellcheck shell=bash
# The whole scale test on loopback: HOST_COUNT hosts in three racks, and 2 clients. Sourced by scripts/scale-test.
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
    run_on_client "$index" traffic "$@" --rate "$WRITE_RATE" --sessions 1 &
    traffic_pids+=($!)
  done
  until grep -qs '^measure' "$directory/results/client0/$1.log" || ! kill -0 "${traffic_pids[0]}"; do
    sleep 0.5
  done
}

stop_traffic() {
  run_on_client 0 stop-traffic "$traffic_name"
  run_on_client 1 stop-traffic "$traffic_name"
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
  [[ -z ${traffic_name:-} ]] || stop_traffic
  for server_directory in "$directory"/server*; do
    "$launcher" cluster stop --directory "$server_directory" --kill >&2 || true
  done
}

# Arguments: a step, and the numbers of the servers that run it at the same time.
run_on_servers() {
  local number pid pids=()
  for number in "${@:2}"; do
    # shellcheck disable=SC2086 # The step has options.
    run_on_server "$number" $1 &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do
    wait "$pid"
  done
}

start_cluster() {
  local number machine
  mkdir -p "$directory"
  for number in "${all_servers[@]}"; do
    echo "$address_prefix.$number rack$(((number - 1) % 3 + 1)) $NODES_PER_HOST"
  done >"$HOSTS_FILE"
  run_on_server 1 init
  for machine in $(printf 'server%s ' "${all_servers[@]:1}") client{0,1}; do
    mkdir "$directory/$machine"
    cp -Rp "$directory/server1/cluster" "$directory/$machine"
  done
  run_on_server 1 measure-speed
  trap stop_servers EXIT
  run_on_servers "start --node-down-timeout 60s ${*:---memory 640m}" "${all_servers[@]}"
}

# The last two hosts are in the second and third rack.
lose_two_hosts() {
  run_on_client 0 watch-recovery 900 &
  local watch_pid=$!
  run_on_servers kill "${all_servers[@]: -2}"
  wait "$watch_pid"
}

build_view_with_crashes() {
  run_on_client 0 build &
  local build_pid=$!
  sleep 2
  run_on_servers "crash 1" 4 7
  wait "$build_pid"
  run_on_client 0 wait-healthy 600
}

repair_drift() {
  run_on_server 5 damage 1
  run_on_client 0 repair | tee "$directory/results/repair.txt"
  if grep -q '"drifted_segments":0,' "$directory/results/repair.txt"; then
    echo "the repair found no drifted segment; was the damaged node down for longer than node_down_timeout?" >&2
    return 1
  fi
  run_on_client 0 wait-healthy 600
}

restart_first_rack() {
  local rack_servers
  mapfile -t rack_servers < <(seq 1 3 "$HOST_COUNT")
  run_on_servers stop "${rack_servers[@]}"
  run_on_servers restart "${rack_servers[@]}"
  run_on_client 0 wait-healthy 600
}

# Arguments: an empty directory, a loopback prefix such as 127.0.20, and optionally options of `cluster start`.
# Optional variables: HOST_COUNT, a multiple of 3 from 12 on; NODES_PER_HOST; ROW_COUNT; WRITE_RATE.
rehearse_test() {
  directory=${1:?expected DIRECTORY ADDRESS_PREFIX} address_prefix=${2:?expected DIRECTORY ADDRESS_PREFIX}
  : "${HOST_COUNT:=12}" "${NODES_PER_HOST:=1}" "${WRITE_RATE:=2000}"
  export HOSTS_FILE=$directory/hosts ROW_COUNT=${ROW_COUNT:-30000} PROFILE=projected SEED=$RANDOM CLIENT_COUNT=2
  mapfile -t all_servers < <(seq "$HOST_COUNT")
  start_cluster "${@:3}"

  start_traffic faults --warm-up-seconds 20 --seconds 3600 --lag-samples 100000 --no-final-check
  sleep 10
  run_on_client 0 skip-write "$address_prefix.3"
  sleep 10
  run_on_client 0 wait-healthy 600
  lose_two_hosts
  build_view_with_crashes
  repair_drift
  restart_first_rack
  stop_traffic
  wait_for_traffic

  start_traffic final --warm-up-seconds 3 --seconds 5
  wait_for_traffic
  run_on_client 0 repair --dry-run
  "$project_directory/scripts/scale-report" "$directory/results" --plot faults "$directory/results/faults.svg"
}
