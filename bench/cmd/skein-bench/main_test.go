package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel.example/skein/bench/testnet"
	"kestrel.example/skein/lab/report"
	"kestrel.example/skein/lab/swarm"
)

// TestMain lets the test program stand in for skein-bench as a phone.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "phone" {
		main()
	}
	os.Exit(m.Run())
}

func write(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

const small = `
warmup = "6s"
duration = "2s"
settle = "20s"
participants = 8
introducers = 1
[[channels]]
members = [8, 8]
rate = [20.0, 20.0]
`

func TestGossipsubDeliversEverythingOnACleanNetwork(t *testing.T) {
	t.Run("as go-waku", func(t *testing.T) { deliversEverything(t, "") })
	t.Run("tuned", func(t *testing.T) { deliversEverything(t, "id=8,batch=20ms,idontwant,score=false") })
}

func deliversEverything(t *testing.T, tuning string) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	o := newOptions("run")
	if err := o.Parse([]string{"--clean", "--tune", tuning, write(t, "small.toml", small)}); err != nil {
		t.Fatal(err)
	}
	c, err := o.config()
	if err != nil {
		t.Fatal(err)
	}
	var r *report.Report
	if _, err = withNetwork(c, testnet.Machines{}, func(c swarm.Config) (err error) {
		r, err = swarm.Run(t.Context(), c)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	if r.Sent == 0 || r.Deliveries != 7*r.Sent || r.Promises.Duplicated+r.Promises.Corrupted > 0 {
		t.Errorf("%d sent, %d deliveries, %+v", r.Sent, r.Deliveries, r.Promises)
	}
	const headers = 40 // of IP and TCP
	if r.BytesPerDelivery < headers {
		t.Errorf("a delivery cost %v bytes", r.BytesPerDelivery)
	}
}

func TestBadArgumentsNameTheirCause(t *testing.T) {
	file := write(t, "small.toml", small)
	for cause, args := range map[string][]string{
		"unknown command": {"walk"},
		"after the flags": {"run", file, "--clean"},
		"--system":        {"run", "--system", "waku", file},
		"id must":         {"run", "--tune", "id=0", file},
		"gossipsub only":  {"run", "--system", "skein", "--tune", "id=8", file},
		"--index":         {"slice", "--index", "1", "--start", "1", file, "127.0.0.1"},
		"not a report":    {"table", file},
	} {
		if err := dispatch(context.Background(), args); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%v: got %v, want %q", args, err, cause)
		}
	}
}

func TestTableShowsAnEndlessWaitBesideTheDeliveredOne(t *testing.T) {
	path := write(t, "one.json", `{"deliveries": 90, "promises": {"lost": 10, "reordered": 3},
		"channels": [{"wait_ms": {"p50": 20, "p99": null}, "delivered_wait_ms": {"p99": 70}}],
		"bytes_per_delivery": 500, "cpu_s_per_million": 80, "rss_mb": {"mean": 30, "max": 35},
		"extra": {"machines": {"cpu_percent": {"median": 40}, "packet_late_ms": {"median": 1.5}}}}`)
	var table strings.Builder
	if err := writeTable(&table, []string{path}); err != nil {
		t.Fatal(err)
	}
	if want := tableHead + "| one | 90 | 10 | 0 | 3 | 20 / never | 70 | 500 | 80 | 30 / 35 | 40% | 1.5 |\n"; table.String() != want {
		t.Errorf("got\n%swant\n%s", table.String(), want)
	}
}

func TestCSVNamesAGossipsubThatLinksAllToAll(t *testing.T) {
	path := write(t, "one.json", `{"name": "five", "seed": 2, "participants": 5, "deliveries": 90, "promises": {"lost": 10, "reordered": 3},
		"channels": [{"delivered_wait_ms": {"p50": 20, "p99": 70}}], "bytes_per_delivery": 500, "cpu_s_per_million": 80, "rss_mb": {"max": 35},
		"extra": {"system": "gossipsub", "tuning": "dials=4", "machines": {"cpu_percent": {"median": 40}}}}`)
	var table strings.Builder
	if err := writeCSV(&table, []string{path}); err != nil {
		t.Fatal(err)
	}
	if want := "\n\"gossipsub, all to all\",dials=4,five,2,90,10,3,20.0,70.0,500,80,35,40\n"; !strings.HasSuffix(table.String(), want) {
		t.Errorf("got\n%swant%s", table.String(), want)
	}
}
