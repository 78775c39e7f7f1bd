package files_test

import (
	"net"
	"os/exec"
	"slices"
	"testing"
	"time"

	. "kestrel.example/skein/internal/nodetest"
	"kestrel.example/skein/internal/s3test"
)

// BenchmarkTextDuringUpload times texts that share a line of 5 Mbit/s, with a queue of 300 ms, with a 3 MB upload.
// The line is the loopback interface, so both directions and the S3 server's internal traffic share it too. The
// benchmark runs only in a network namespace of its own:
//
//	go test -c ./files && sudo unshare -n ./files.test -test.run '^$' -test.bench TextDuringUpload -test.benchtime 1x
func BenchmarkTextDuringUpload(b *testing.B) {
	if slices.ContainsFunc(Must(net.Interfaces()), func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		b.Skip("this needs a new network namespace, in which no interface is up")
	}
	shell := func(script string) {
		if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
			b.Fatalf("%v: %s", err, out)
		}
	}
	shell("ip link set lo up mtu 1500")
	b.Cleanup(func() { shell("ip link set lo down") })
	s, ann := s3test.Start(b), Found(b)
	bob, d := Join(b, ann.Invite()), newDevice(b, s)
	d.put(b, 1)
	shell("tc qdisc add dev lo root tbf rate 5mbit burst 4k latency 300ms")
	defer shell("tc qdisc del dev lo root")
	ann.Say("hello")
	bob.Hear(1)

	var delays []time.Duration
	for b.Loop() {
		uploaded := make(chan struct{})
		go func() { d.put(b, 3e6); close(uploaded) }()
		for done := false; !done; {
			start := time.Now()
			ann.Say("text")
			bob.Hear(len(delays) + 2)
			delays = append(delays, time.Since(start))
			select {
			case <-uploaded:
				done = true
			case <-time.After(100 * time.Millisecond):
			}
		}
	}
	slices.Sort(delays)
	b.ReportMetric(float64(len(delays)), "texts")
	b.ReportMetric(delays[len(delays)/2].Seconds(), "s/median-text")
	b.ReportMetric(delays[len(delays)-1].Seconds(), "s/slowest-text")
}
