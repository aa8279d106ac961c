# Sourced by run: a SeaweedFS store with one master, and a volume server and an S3 gateway on each store host.
readonly s3_port=8333 master_port=8335 filer_port=8339 bucket=mirror access_key=test secret_key=secret region=us-east-1
export AWS_EC2_METADATA_DISABLED=true

# Arguments: HOST PATH CURL_OPTION...
request_s3() {
  curl -fsS --aws-sigv4 "aws:amz:$region:s3" --user "$access_key:$secret_key" -H "x-amz-content-sha256: UNSIGNED-PAYLOAD" \
    "${@:3}" "http://$1:$s3_port/$2"
}

start_master() {
  local host
  start_process master "$weed_binary" master -ip="$own_host" -ip.bind=0.0.0.0 -mdir="$state_directory/master" -port=$master_port \
    -port.grpc=8336 -telemetry=false -volumeSizeLimitMB=256 -peers=none
  wait_until 60 curl -fsS "http://$own_host:$master_port/cluster/status"
  start_process filer "$weed_binary" filer -ip="$own_host" -ip.bind=0.0.0.0 -master="$own_host:$master_port.8336" \
    -port=$filer_port -port.grpc=8340 -defaultStoreDir="$state_directory/master"
  # SeaweedFS reclaims deleted objects only on vacuum, and a run uploads about 10 GB per minute.
  start_process vacuum bash -c "while sleep 20; do curl -so /dev/null 'http://$own_host:$master_port/vol/vacuum?garbageThreshold=0.4'; done"
  for host in "${store_hosts[@]}"; do
    wait_until 180 request_s3 "$host" ""
    wait_until 60 curl -fsS "http://$own_host:$master_port/vol/grow?collection=$bucket&count=6&dataCenter=$host"
  done
  wait_until 90 request_s3 "${store_hosts[0]}" "$bucket" -X PUT
}

# Each gateway writes to the volumes of its own host.
start_volume() {
  echo "{\"identities\": [{\"name\": \"test\", \"credentials\": [{\"accessKey\": \"$access_key\", \"secretKey\": \"$secret_key\"}], \"actions\": [\"Admin\"]}]}" \
    >"$state_directory/s3.json"
  wait_until 180 curl -fsS "http://$master_host:$filer_port/"
  start_process volume "$weed_binary" volume -ip="$own_host" -ip.bind=0.0.0.0 -dir="$state_directory/volume" -max=200 -minFreeSpace=0 \
    -master="$master_host:$master_port.8336" -port=8337 -port.grpc=8338 -dataCenter="$own_host"
  start_process gateway "$weed_binary" s3 -ip.bind=0.0.0.0 -filer="$master_host:$filer_port.8340" -config="$state_directory/s3.json" \
    -port=$s3_port -port.grpc=8334 -port.iceberg=0 -dataCenter="$own_host"
}
