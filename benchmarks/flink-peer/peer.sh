#!/usr/bin/env bash
# Starts or stops one Kafka broker, a Flink standalone cluster and the job on loopback.
# Usage: [VARIABLE=value ...] peer.sh start|stop. Build first with `mvn package`.
# `start` erases the previous run's data; `stop` ends the recorded pids and erases the Kafka data and checkpoints.
set -euo pipefail

: "${RUN_DIRECTORY:=${TMPDIR:-/tmp}/peer/run}"
: "${PORT_BASE:=19000}"            # uses PORT_BASE..PORT_BASE+199; Kafka listens on PORT_BASE+92
: "${KAFKA_CORES:=0-1}"
: "${FLINK_CORES:=2-3}"            # shared by the JobManager and all TaskManagers
: "${PEER_JAVA:=java}"             # Flink 2.2 supports Java 17 and 21
: "${WORKLOAD:=counts}"            # counts, fraud, or with JOB=sql bestsellers, seller_totals or category_stats
: "${JOB:=datastream}"             # sql, datastream, or nexmark with a WORKLOAD such as q0,q5
: "${GUARANTEE:=exactly-once}"     # exactly-once or at-least-once
: "${CHECKPOINT_MS:=100}"
: "${PARALLELISM:=$(taskset -c "$FLINK_CORES" nproc)}"
: "${PARTITIONS:=$PARALLELISM}"    # of topic events
: "${TASKMANAGERS:=1}"
: "${SLOTS:=$PARALLELISM}"         # per TaskManager
: "${HEAP_GB:=3}"                  # per TaskManager
: "${FLINK_GC:=-XX:+UseParallelGC -Xmn$((HEAP_GB * 683))m}"
: "${FLINK_EXTRA_CONFIG:=}"        # additional lines for config.yaml
: "${RETENTION_GB:=18}"            # of topic events, over all partitions

peer_directory=$(dirname "$(readlink -f "$0")")
kafka_classpath="$peer_directory/broker/target/broker.jar:$peer_directory/broker/target/lib/*"
flink_classpath="$peer_directory/job/target/job.jar:$peer_directory/job/target/lib/*"
bootstrap=127.0.0.1:$((PORT_BASE + 92))
rest_url=http://127.0.0.1:$((PORT_BASE + 81))
common_options=(-XX:+UseTransparentHugePages "-Djava.io.tmpdir=$RUN_DIRECTORY/data/tmp"
    -Dorg.slf4j.simpleLogger.defaultLogLevel=warn -Dorg.slf4j.simpleLogger.showDateTime=true
    -Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS)
flink_options=("${common_options[@]}" -cp "$flink_classpath"
    -Dorg.slf4j.simpleLogger.log.org.apache.flink.metrics.MetricGroup=error)
for package in lang lang.reflect net io nio text time util util.concurrent util.concurrent.atomic util.concurrent.locks; do
    flink_options+=("--add-opens=java.base/java.$package=ALL-UNNAMED")
done

# Arguments: process name, cores, java arguments.
start_jvm() {
    taskset -c "$2" "$PEER_JAVA" "${@:3}" >"$RUN_DIRECTORY/log/$1.log" 2>&1 </dev/null &
    echo $! >"$RUN_DIRECTORY/pid/$1"
}

# Arguments: description, command. Retries the command for 60 seconds.
wait_until() {
    local deadline=$((SECONDS + 60))
    until "${@:2}" >/dev/null 2>&1; do
        ((SECONDS < deadline)) || { echo "timeout after 60 s waiting for $1; see $RUN_DIRECTORY/log" >&2; return 1; }
        sleep 0.2
    done
}

is_job_running() {
    curl -sf "$rest_url/jobs/overview" | grep -Eq '"running":([0-9]+),.*"total":\1,|"total":([0-9]+),.*"running":\2[,}]'
}

start_kafka() {
    cat >"$RUN_DIRECTORY/kafka.properties" <<EOF
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@127.0.0.1:$((PORT_BASE + 93))
listeners=PLAINTEXT://$bootstrap,CONTROLLER://127.0.0.1:$((PORT_BASE + 93))
controller.listener.names=CONTROLLER
log.dirs=$RUN_DIRECTORY/data/kafka
log.message.timestamp.type=LogAppendTime
log.segment.bytes=268435456
log.retention.bytes=$((RETENTION_GB * 2 ** 30 / PARTITIONS))
log.retention.check.interval.ms=2000
log.initial.task.delay.ms=0
log.segment.delete.delay.ms=1000
auto.create.topics.enable=false
num.network.threads=4
socket.send.buffer.bytes=-1
socket.receive.buffer.bytes=-1
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=4
add.partitions.to.txn.retry.backoff.ms=2
EOF
    "$PEER_JAVA" "${common_options[@]}" -cp "$kafka_classpath" kafka.tools.StorageTool format \
        --cluster-id ZmxpbmstcGVlci1jbHVzdA --config "$RUN_DIRECTORY/kafka.properties" >"$RUN_DIRECTORY/log/format.log" 2>&1
    start_jvm kafka "$KAFKA_CORES" -Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:+UseG1GC -XX:MaxGCPauseMillis=20 "${common_options[@]}" \
        -cp "$kafka_classpath" kafka.Kafka "$RUN_DIRECTORY/kafka.properties"
    "$PEER_JAVA" "${common_options[@]}" -cp "$kafka_classpath" peer.TopicCreator "$bootstrap" "$PARTITIONS" "$PARALLELISM" "$JOB" "$WORKLOAD" \
        >"$RUN_DIRECTORY/log/topics.log" 2>&1
}

start_flink() {
    cat >"$RUN_DIRECTORY/config.yaml" <<EOF
execution.target: remote
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1
rest.port: $((PORT_BASE + 81))
jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
jobmanager.rpc.port: $((PORT_BASE + 123))
blob.server.port: $((PORT_BASE + 124))
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
taskmanager.rpc.port: $((PORT_BASE + 130))-$((PORT_BASE + 149))
taskmanager.data.bind-port: $((PORT_BASE + 150))-$((PORT_BASE + 169))
metrics.internal.query-service.port: $((PORT_BASE + 170))-$((PORT_BASE + 199))
taskmanager.numberOfTaskSlots: $SLOTS
taskmanager.cpu.cores: $SLOTS
taskmanager.memory.task.heap.size: $((HEAP_GB * 1024 - 128))m
taskmanager.memory.task.off-heap.size: 512m
taskmanager.memory.framework.heap.size: 128m
taskmanager.memory.framework.off-heap.size: 128m
taskmanager.memory.network.min: 256m
taskmanager.memory.network.max: 256m
taskmanager.memory.managed.size: $((SLOTS * 256))m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 1g
taskmanager.memory.jvm-overhead.max: 1g
parallelism.default: $PARALLELISM
pipeline.object-reuse: true
pipeline.auto-watermark-interval: 10ms
execution.buffer-timeout.interval: 5ms
state.backend.type: hashmap
execution.checkpointing.mode: $(tr a-z- A-Z_ <<<"$GUARANTEE")
execution.checkpointing.interval: ${CHECKPOINT_MS}ms
execution.checkpointing.dir: file://$RUN_DIRECTORY/data/checkpoints
restart-strategy.type: fixed-delay
restart-strategy.fixed-delay.attempts: 100
restart-strategy.fixed-delay.delay: 100ms
heartbeat.interval: 500
heartbeat.timeout: 5000
heartbeat.rpc-failure-threshold: 1
$FLINK_EXTRA_CONFIG
EOF
    start_jvm jobmanager "$FLINK_CORES" -Xms512m -Xmx512m -XX:+AlwaysPreTouch -XX:+UseParallelGC "${flink_options[@]}" \
        -Dorg.slf4j.simpleLogger.log.org.apache.flink.runtime.executiongraph=info \
        org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint --configDir "$RUN_DIRECTORY"
    wait_until "the JobManager" curl -sf "$rest_url/overview"
    for ((index = 0; index < TASKMANAGERS; index++)); do
        start_jvm "taskmanager$index" "$FLINK_CORES" "-Xms${HEAP_GB}g" "-Xmx${HEAP_GB}g" -XX:+AlwaysPreTouch $FLINK_GC \
            -XX:MetaspaceSize=256m "-Xlog:gc:$RUN_DIRECTORY/log/gc$index.log" "${flink_options[@]}" \
            org.apache.flink.runtime.taskexecutor.TaskManagerRunner --configDir "$RUN_DIRECTORY"
    done
}

stop_peer() {
    for pid_file in "$RUN_DIRECTORY"/pid/*; do
        [[ -f $pid_file ]] || continue
        pid=$(<"$pid_file")
        # The command line check prevents a signal to an unrelated process that reuses the pid.
        if grep -qsF "$RUN_DIRECTORY/data/tmp" "/proc/$pid/cmdline"; then
            kill -9 "$pid"
            wait_until "the exit of pid $pid" test ! -e "/proc/$pid/fd/1"
        fi
    done
    rm -rf "$RUN_DIRECTORY/pid" "$RUN_DIRECTORY/data"
}

start_peer() {
    stop_peer
    rm -rf "$RUN_DIRECTORY/log"
    mkdir -p "$RUN_DIRECTORY"/{pid,log,data/tmp}
    trap stop_peer EXIT
    start_kafka &
    local kafka_setup_pid=$!
    start_flink
    wait "$kafka_setup_pid"
    "$PEER_JAVA" "${flink_options[@]}" peer.JobSubmitter "$RUN_DIRECTORY" "$JOB" "$bootstrap" "$GUARANTEE" "$WORKLOAD" \
        >"$RUN_DIRECTORY/log/submit.log" 2>&1
    wait_until "all tasks to run" is_job_running
    trap - EXIT
    echo "Peer is ready at $bootstrap"
}

case ${1:-} in
    start) start_peer ;;
    stop) stop_peer ;;
    *) echo "usage: peer.sh start|stop" >&2; exit 2 ;;
esac
