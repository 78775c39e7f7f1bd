package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const least = `duration = "60s"
participants = 10
[[channels]]
members = [2, 10]
rate = [1.0, 2.0]
`

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaults(t *testing.T) {
	const ms = time.Millisecond
	want := &Scenario{
		Name: "example", Seed: 1, Warmup: 20 * time.Second, Duration: time.Minute, Settle: 2 * time.Minute,
		Participants: 10, Introducers: 3, KeeperUplinkMbit: 1000, Phone: Phone{5 * ms, 30 * time.Microsecond, 0},
		Network: Network{
			LossIn: Range[float64]{0.1, 0.2}, Delay: Range[time.Duration]{10 * ms, 30 * ms}, Jitter: 10 * ms,
			UplinkMbit: Range[float64]{10, 10}, DownlinkMbit: Range[float64]{30, 30},
			NATTimeout: Range[time.Duration]{30 * time.Second, 30 * time.Second},
		},
		Channels: []Channels{{
			Count: 1, Members: Range[int]{2, 10}, Rate: Range[float64]{1, 2},
			AuthorSkew: 1, ReplyShare: 0.3, SizeMedian: 60, SizeP99: 600, SizeMax: 4096,
		}},
		Faults: []Fault{{Kind: Pause, At: time.Second, Until: time.Minute, For: Range[time.Duration]{2000 * ms, 10000 * ms}, Share: 0.003}},
	}
	if got := mustParse(t, least+"[[faults]]\nkind = 'pause'\nat = '1s'"); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestFileAsPeopleSaveIt(t *testing.T) {
	for name, text := range map[string]string{
		"by Notepad":    "\ufeff" + strings.ReplaceAll(least, "\n", "\r\n"),
		"whole rates":   strings.ReplaceAll(least, ".0", ""),
		"decimal count": strings.Replace(least, "= 10", "= 10.0", 1),
	} {
		if !reflect.DeepEqual(mustParse(t, text), mustParse(t, least)) {
			t.Errorf("%s: it reads differently", name)
		}
	}
}

func TestErrorsNameTheKey(t *testing.T) {
	const fault = least + "[[faults]]\nat = '1s'\n"
	for text, want := range map[string]string{
		"":                                  "duration: this key is required",
		"duration = '1s'\nparticipants = 1": "channels: at least one",
		"sed = 2\n" + least:                 "sed: unknown key",
		"warmup = 20\n" + least:             "warmup: want a duration",
		"settle = '-1s'\n" + least:          "settle: -1s is out of range",
		"name = \n" + least:                 "line 1:",
		"\xff\xfen\x00":                     "UTF-8",

		least + "[network]\nloss_in = [10, 20]":               "network.loss_in: 10 is out of range",
		least + "[network]\nloss_in = [0.2, 0.1]":             "network.loss_in: want [low, high]",
		least + "[network]\nloss_out = [0,1, 0,2]":            "network.loss_out: want a pair",
		least + "[network]\nduplicate = nan":                  "network.duplicate: NaN",
		least + "[network]\nnat = 0.1\nsymmetric_nat = 0.2":   "network.symmetric_nat",
		least + "[[channels]]\nmembers = 11\nrate = 1":        "channels[1].members: 11 is out of range",
		least + "[[channels]]\nmembers = 2\nrate = [0, 1]":    "channels[1].rate",
		least + "retain_share = 0.5":                          "channels[0].retain_bytes: must be above 0",
		least + "from_now_share = 2":                          "channels[0].from_now_share: 2 is out of range",
		least + "servers = -1":                                "channels[0].servers: -1 is out of range",
		least + "[network]\nnat_timeout = '0s'":               "network.nat_timeout: 0s is out of range",
		fault + "kind = 'kill'\nclock_stops = true":           "faults[0].clock_stops: unknown key",
		least + "reply_share = 1":                             "channels[0].reply_share",
		least + "bursts = [{at = '1s', factr = 2}]":           "channels[0].bursts[0].factr: unknown key",
		least + "[faults]\nkind = 'kill'":                     "faults: want a list of tables",
		least + "[[faults]]\nkind = 'kill'\nat = '61s'":       "faults[0].at",
		fault + "kind = 'crash'":                              "faults[0].kind: want one of kill,",
		fault + "kind = 'kill'\none_way = true":               "faults[0].one_way: unknown key",
		fault + "kind = 'kill'\ncount = 1\nshare = 0.5":       "faults[0].count: give count or share",
		fault + "kind = 'kill'\nevery = '0s'":                 "faults[0].every",
		fault + "kind = 'rollback'":                           "faults[0].age: this key is required",
		fault + "kind = 'kill'\ncount = 4\nwho='introducers'": "faults[0].count: 4 is out of range",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func TestShippedScenariosLoadAndScale(t *testing.T) {
	paths, _ := filepath.Glob("../../scenarios/*.toml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		s, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		tenth := s.Scale(0.1)
		if err := tenth.Validate(); err != nil {
			t.Errorf("a tenth of %s: %v", path, err)
		}
		if c := tenth.Channels; s.Name == "kestrel" && (c[0].Members.High != 2000 || c[4].Count != 550 || c[4].Members.High != 150) {
			t.Errorf("a tenth of kestrel has channels %+v", c)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(least + "bursts = [{at = '1s'}]\n[[faults]]\nkind = 'clock-skew'\nat = '1s'\noffset = ['-1h', '1h']"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Parse(data); err == nil && s.Deadline() <= s.Start() {
			t.Errorf("accepted %+v", s)
		}
	})
}
