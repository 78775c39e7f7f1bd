package swarm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/scenario"
	"kestrel.example/skein/lab/swarm/rawudp"
	"kestrel.example/skein/lab/swarm/record"
)

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "phone" {
		Serve(Skein{})
	}
	os.Exit(m.Run())
}

func testPhone() *exec.Cmd { return exec.Command(os.Args[0], "phone") }

// small returns a scenario of eight phones. The long settling time is only used if the machine is slow.
func small(t *testing.T, settle string, tables ...string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse(fmt.Appendf(nil, `
		warmup = "1s"
		duration = "3s"
		settle = %q
		participants = 8
		introducers = 1
		[[channels]]
		members = [8, 8]
		rate = [10.0, 10.0]
		backlog = 20
		%s`, settle, strings.Join(tables, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func fault(kind, at string, more ...string) string {
	return fmt.Sprintf("[[faults]]\nkind = %q\nat = %q\ncount = 1\n%s", kind, at, strings.Join(more, "\n"))
}

const briefly = `for = ["500ms", "500ms"]`

func wantKept(t *testing.T, r *report.Report, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	if r.Broken() || r.Deliveries == 0 {
		var text bytes.Buffer
		t.Fatal(r.WriteText(&text), text.String())
	}
}

func TestPromisesHoldThroughEveryFault(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]func() *exec.Cmd{"apart": testPhone, "together": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := small(t, "60s",
				fault("join", "1s"), fault("kill", "200ms", briefly), fault("pause", "400ms", briefly),
				fault("power-loss", "800ms", briefly), fault("offline", "1s", briefly), fault("partition", "1200ms", briefly),
				fault("readdress", "1400ms"), fault("slow-app", "1600ms", briefly),
				fault("clock-skew", "0s", briefly, `offset = ["1h", "1h"]`), fault("kill", "2s", briefly, `who = "top-uploaders"`))
			r, err := Run(t.Context(), Config{Scenario: s, System: Skein{}, Command: command})
			wantKept(t, r, err)
			if r.Unconfirmed != 0 || r.UploadMbit.Mean == 0 || r.CPUSPerMillion == 0 {
				t.Errorf("%d unconfirmed, %v Mbit/s, %v CPU s a million", r.Unconfirmed, r.UploadMbit.Mean, r.CPUSPerMillion)
			}
			for i, f := range r.Faults[:len(s.Faults)] {
				if f.Hits != 1 {
					t.Errorf("faults[%d] hit %d phones", i, f.Hits)
				}
			}
		})
	}
}

func TestShortMemoriesServersAndStoppedClocksRunOnRealNodes(t *testing.T) {
	t.Parallel()
	s := small(t, "60s", "retain_share = 0.5", "retain_bytes = 100000", "from_now_share = 1.0", "servers = 1",
		fault("join", "1s"), fault("pause", "400ms", briefly, "clock_stops = true"), fault("kill", "2s", briefly, `who = "top-uploaders"`))
	r, err := Run(t.Context(), Config{Scenario: s, System: Skein{}, Command: testPhone})
	wantKept(t, r, err)
	if r.Skipped < 20 || r.ServerMbit.Mean == 0 {
		t.Errorf("%d deliveries were skipped, and the server sent %v Mbit/s: want the backlog, and some", r.Skipped, r.ServerMbit.Mean)
	}
}

func TestSleepersRunOnRealNodes(t *testing.T) {
	t.Parallel()
	for name, command := range map[string]func() *exec.Cmd{"apart": testPhone, "together": nil} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := small(t, "120s", "servers = 1", fault("kill", "1s", briefly), fault("pause", "2s", briefly),
				"[sleep]", "share = 0.75", `look_every = "1s"`, `awake_for = ["200ms", "2s"]`, "cold_share = 0.5")
			naps, saved := 0, int64(0)
			r, err := Run(t.Context(), Config{Scenario: s, System: Skein{}, Command: command, Watch: func(_ int, e record.Event) {
				switch e.Kind {
				case record.Slept:
					naps++
				case record.Saved:
					saved++
				}
			}})
			wantKept(t, r, err)
			if c := r.Channels[0]; naps < 6 || c.WakeMS.Count == 0 || c.LiveShare == 1 || r.Unconfirmed > 0 {
				t.Errorf("%d naps, %d looks, %v of the pairs live, %d unconfirmed", naps, c.WakeMS.Count, c.LiveShare, r.Unconfirmed)
			}
			if saved != r.Sent {
				t.Errorf("%d messages took %d sends", r.Sent, saved)
			}
		})
	}
}

func TestAnAppIsSetBackWithItsDisk(t *testing.T) {
	t.Parallel()
	s := small(t, "60s", fault("wipe", "2500ms", briefly), fault("rollback", "2500ms", briefly, `age = "2s"`))
	s.Channels[0].Bursts = []scenario.Burst{{At: time.Second, For: 2 * time.Second, Factor: 1e-9}} // no last copy is lost
	setBacks := 0
	r, err := Run(t.Context(), Config{Scenario: s, System: Skein{}, Command: testPhone, Watch: func(_ int, e record.Event) {
		if e.Kind == record.SetBack {
			setBacks++
		}
	}})
	wantKept(t, r, err)
	if setBacks != 2 {
		t.Errorf("%d apps were set back", setBacks)
	}
}

// forgetful is Skein with an app-facing bug: it reads from the start of the log after each restart.
type forgetful struct{ Skein }

type forgetfulNode struct{ Node }

func (f forgetful) Open(p *Phone) (Node, error) {
	node, err := f.Skein.Open(p)
	return forgetfulNode{node}, err
}

func (n forgetfulNode) Follow(ctx context.Context, channel int, _ record.Position, got func(Delivery)) error {
	return n.Node.Follow(ctx, channel, record.Position{}, got)
}

func TestADuplicateAcrossAKillIsCaught(t *testing.T) {
	t.Parallel()
	s := small(t, "2s", fault("kill", "2500ms", briefly))
	s.Channels[0].Backlog = 0
	r, err := Run(t.Context(), Config{Scenario: s, System: forgetful{}})
	if err != nil || r.Promises.Duplicated == 0 {
		t.Fatalf("the report is %+v, and the error %v", r, err)
	}
}

func TestABlackholeIsRefused(t *testing.T) {
	_, err := Run(t.Context(), Config{Scenario: small(t, "1s", fault("blackhole", "1s", briefly)), System: Skein{}})
	if err == nil || !strings.Contains(err.Error(), "faults[0]: only the simulator") {
		t.Fatal(err)
	}
}

// freePorts returns the first of some ports in a row, below those that the system hands out.
func freePorts(t *testing.T, count uint16) uint16 {
	t.Helper()
	port, free := uint16(10000+os.Getpid()%10000), uint16(0)
	for ; free < count; port++ {
		socket, _, err := rawudp.Listen(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port))
		if free++; err != nil || socket.Close() != nil {
			free = 0
		}
	}
	return port - count
}

// awaitPorts waits until a slice's closed sockets are gone. A child that another slice of this process is starting holds copies until its exec.
func awaitPorts(slice Slice, count uint16) {
	for port, began := slice.Port, time.Now(); port < slice.Port+count && time.Since(began) < 5*time.Second; {
		socket, _, err := rawudp.Listen(netip.AddrPortFrom(slice.Hosts[slice.Index], port))
		if err == nil && socket.Close() == nil {
			port++
		} else {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestSlicesAreJudgedTogetherAfterOneWasRestarted(t *testing.T) {
	t.Parallel()
	s, all := small(t, "10s"), loopbackSlices(t, 0, 3)
	if err := errors.Join(onEach(all, func(slice Slice) error {
		c := Config{Scenario: s, System: Skein{}, Command: testPhone, Slice: slice}
		if slice.Index == 1 {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if RunSlice(ctx, c) == nil {
				t.Error("a slice that was cut short reported success")
			}
			awaitPorts(slice, 3)
		}
		return RunSlice(t.Context(), c)
	})...); err != nil {
		t.Fatal(err)
	}

	var d Dossier
	for !d.Complete() {
		sheets := examineAll(t, all, &d)
		if d.Add(sheets[:2]) == nil || d.Add(append(sheets[:2:2], sheets[1])) == nil {
			t.Fatal("a round was taken without one machine's sheet")
		}
		if err := d.Add(sheets); err != nil {
			t.Fatal(err)
		}
	}
	r, err := d.Report()
	wantKept(t, r, err)
	if got := fmt.Sprint(r.Extra["outside_faults"]); !strings.Contains(got, "kill of slices [1]") {
		t.Errorf("the outside faults are %s", got)
	}
}
