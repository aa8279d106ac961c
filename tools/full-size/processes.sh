# Sourced by run: named background processes, each with a pid file in state_directory and a log in log_directory.

# Arguments: NAME COMMAND...
start_process() {
  set -m
  "${@:2}" >>"$log_directory/$1.log" 2>&1 </dev/null &
  echo $! >"$state_directory/$1.pid"
  set +m
}

# Arguments: NAME
stop_process() {
  local process_group
  process_group=$(cat "$state_directory/$1.pid")
  kill -KILL -- "-$process_group" 2>/dev/null || true
  for _ in $(seq 100); do kill -0 -- "-$process_group" 2>/dev/null || break; sleep 0.1; done
  rm "$state_directory/$1.pid"
}

stop_processes() {
  local pid_file
  for pid_file in "$state_directory"/*.pid; do
    [ ! -f "$pid_file" ] || stop_process "$(basename "$pid_file" .pid)"
  done
}

# Arguments: TIMEOUT_SECONDS COMMAND...
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do
    [ $SECONDS -lt $deadline ] || { echo "timeout_seconds=$1 elapsed, and the command still fails: ${*:2}" >&2; return 1; }
    sleep 0.5
  done
}
