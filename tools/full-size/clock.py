#!/usr/bin/env python3
"""Usage: clock.py serve | synchronize HOST STATE_FILE. Sets this machine's clock to that of a host that runs `serve`."""
import ctypes, os, socket, struct, sys, time

TIME_PORT = 6123
ADJ_FREQUENCY = 2


def serve_time():
    """Answers each UDP datagram with its first 8 bytes and the wall clock in nanoseconds."""
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("0.0.0.0", TIME_PORT))
    while True:
        request, address = server.recvfrom(8)
        server.sendto(request + struct.pack("q", time.time_ns()), address)


def collect_clock_samples(host, sample_count, interval_seconds):
    """Returns (round_trip_ns, offset_ns) pairs, sorted by round trip."""
    client = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    client.settimeout(1)
    samples = []
    for _ in range(sample_count):
        client.sendto(struct.pack("q", time.time_ns()), (host, TIME_PORT))
        try:
            send_time, remote_time = struct.unpack("qq", client.recv(16))
        except OSError:
            continue
        receive_time = time.time_ns()
        samples.append((receive_time - send_time, remote_time - (send_time + receive_time) // 2))
        time.sleep(interval_seconds)
    return sorted(samples)


def measure_clock(host, sample_count=200, interval_seconds=0.002):
    """Prints the round trip to host and returns the median offset of the fastest 10% of the samples."""
    samples = collect_clock_samples(host, int(sample_count), float(interval_seconds))
    offsets = sorted(offset for _, offset in samples[: len(samples) // 10 + 1])
    offset = offsets[len(offsets) // 2]
    round_trips = "/".join(f"{samples[int(quantile * (len(samples) - 1))][0] / 1e6:.1f}" for quantile in (0, 0.5, 0.99))
    print(f"{host} offset_ms={offset / 1e6:.2f} round_trip_min/p50/p99_ms={round_trips}")
    return offset


def adjust_frequency(drift_ppm):
    """Adds drift_ppm to the kernel's clock frequency. In struct timex, word 0 is modes and word 2 is freq."""
    timex, libc = (ctypes.c_long * 26)(), ctypes.CDLL(None)
    libc.adjtimex(timex)
    timex[0], timex[2] = ADJ_FREQUENCY, timex[2] + int(drift_ppm * 65536)
    if libc.adjtimex(timex) < 0:
        raise OSError(f"adjtimex failed for drift_ppm={drift_ppm}")


def synchronize_clock(host, state_file=None):
    """Steps the clock to host's. With state_file, also corrects the drift since the previous call."""
    offset = measure_clock(host)
    time.clock_settime_ns(time.CLOCK_REALTIME, time.time_ns() + offset)
    if state_file:
        if os.path.exists(state_file):
            adjust_frequency(1e6 * offset / (time.monotonic_ns() - int(open(state_file).read())))
        open(state_file, "w").write(str(time.monotonic_ns()))


{"serve": serve_time, "synchronize": synchronize_clock}[sys.argv[1]](*sys.argv[2:])
