# How scripts/test runs its lanes: side by side, each with its steps in turn. A lane is a function `lane_NAME`.

logs=$target/test-logs
# With fewer cores, lanes take turns.
CORES_FOR_LANES=8
CLOSING_LINES='^test result: .* [1-9][0-9]* passed|^ *Summary \[|^ℹ (tests|pass|fail) '
CAUSES='panicked at|^✖ |^error|^did not show|^Traceback'

# step NAME COMMAND...: prints the runner's closing lines, or after a failure all the output. The lane goes on.
step() {
    local name=$1 log=$logs/$1.log started=$SECONDS status
    shift
    (
        set -e
        "$@"
    ) >"$log" 2>&1
    status=$?
    {
        flock 9
        if [ $status = 0 ]; then
            echo "ok      $name ($((SECONDS - started)) s, at $SECONDS s)"
            grep -aE "$CLOSING_LINES" "$log" | sed 's/^ */            /'
        else
            echo "FAILED  $name ($((SECONDS - started)) s, at $SECONDS s)"
            cat "$log"
            echo "FAILED  $name: see $log" | tee -a "$logs/failed"
            grep -aE -A2 -m6 --no-group-separator "$CAUSES" "$log" | cut -c1-400 | sed 's/^ */            /' >>"$logs/failed"
        fi
    } 9>"$logs/printing"
    return $status
}

# needs NAME COMMAND...: a step that only the first lane to need it runs. If it fails, those lanes end.
needs() {
    local outcome=$logs/$1.outcome lock
    exec {lock}>>"$outcome"
    flock "$lock"
    if [ ! -s "$outcome" ]; then
        step "$@"
        echo $? >"$outcome"
    fi
    flock --unlock "$lock"
    [ "$(cat "$outcome")" = 0 ] || exit
}

# Lowers the priority of the rest of a lane, so that work that only computes does not starve tests that run in real time.
# Servers do some work at niceness 10, so give way to that too.
give_way() {
    renice --priority "$1" --pid $BASHPID >/dev/null
}

# after LANE...: waits until those of them that are running have ended.
after() {
    local lane
    for lane; do flock --shared "$logs/$lane.running" true; done
}

end_lanes() {
    local group
    for group in $(jobs -p); do kill -- "-$group"; done
    exit 130
}

# run_lanes LANE... -- CHOSEN...
run_lanes() {
    local all=() lane running
    while [ "$1" != -- ]; do
        all+=("$1")
        shift
    done
    shift
    [ $# -gt 0 ] || set -- "${all[@]}"
    for lane; do
        [[ " ${all[*]} " = *" $lane "* ]] || { echo "There is no lane '$lane'. They are: ${all[*]}" >&2 && exit 2; }
    done
    rm -rf "$logs"
    mkdir -p "$logs"
    # Each lane gets a process group, so that all it has started can be ended.
    set -m
    trap end_lanes INT TERM HUP
    for lane; do
        exec {running}>"$logs/$lane.running"
        flock "$running"
        (
            (
                exec {running}>&-
                "lane_$lane"
                touch "$logs/$lane.ended"
            )
            flock --unlock "$running"
        ) </dev/null &
        exec {running}>&-
        [ "$cores" -ge $CORES_FOR_LANES ] || wait
    done
    wait
    for lane; do
        [ -e "$logs/$lane.ended" ] || echo "FAILED  The lane '$lane' did not run to its end" >>"$logs/failed"
    done
    if [ -e "$logs/failed" ]; then
        printf '\n%s\nFailed after %d s.\n' "$(cat "$logs/failed")" $SECONDS
        exit 1
    fi
    printf '\nAll passed in %d s.\n' $SECONDS
}
