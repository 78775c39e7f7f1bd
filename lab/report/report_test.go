package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func sample() *Report {
	return &Report{
		Name: "village", Mode: "sim", Deliveries: 5, Promises: Promises{Lost: 1},
		Channels: []Channels{{WaitMS: Spread{P50: 120.5, P99: 401, Max: Endless}}},
		Faults:   []Fault{{Kind: "kill", AtS: []Figure{1}, CatchUpS: Spread{P99: Endless}}},
		Timeline: []Step{{Pairs: 3, WaitP50MS: 100, WaitP99MS: 400}, {AtS: 1}, {AtS: 2, Pairs: 1, WaitP50MS: 90, WaitP99MS: Endless}},

		UploadByPhoneMbit: []Figure{0.5, 1, 3},
	}
}

func TestJSONKeepsEndlessAsNull(t *testing.T) {
	var data bytes.Buffer
	var back Report
	if err := sample().WriteJSON(&data); err != nil || !strings.Contains(data.String(), `"max":null`) {
		t.Fatal(data.String(), err)
	}
	if err := json.Unmarshal(data.Bytes(), &back); err != nil || !reflect.DeepEqual(&back, sample()) {
		t.Errorf("read back %+v: %v", back, err)
	}
}

func TestShortfalls(t *testing.T) {
	const want = "[channels.0.wait_ms.p99 = 401, not <= 400 faults.0.catch_up_s.p99 = endless, not <= 3 promises.lost = 1, not <= 0]"
	if got := fmt.Sprint(Shortfalls(sample())); got != want {
		t.Error(got)
	}
}

func TestEveryTargetNamesAFigure(t *testing.T) {
	for name := range loadTargets() {
		for _, s := range Shortfalls(&Report{Name: name, Channels: make([]Channels, 5), Faults: make([]Fault, 3), Timeline: make([]Step, 200)}) {
			if s.Value == Endless {
				t.Errorf("%s: a report has no %s", name, s.Path)
			}
		}
	}
}

func TestWorstIsTheGreatestInAList(t *testing.T) {
	r := &Report{Name: "peak-flap", Deliveries: 1, Faults: make([]Fault, 1), Timeline: []Step{{SparedP99MS: 500}, {SparedP99MS: 700}, {}}}
	if short := Shortfalls(r); len(short) != 1 || short[0].Value != 700 {
		t.Error(short)
	}
}

func TestTextEndsWithTheVerdict(t *testing.T) {
	var text strings.Builder
	if err := sample().WriteText(&text); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	if !strings.HasPrefix(lines[len(lines)-1], "PROMISES BROKEN: 1 lost") || !strings.Contains(text.String(), "Target missed: channels.0") {
		t.Error(text.String())
	}
}

func TestPlotsAreWellFormed(t *testing.T) {
	r := sample()
	r.Name = "<script>"
	for want, plot := range map[string]func(io.Writer) error{"∞": r.PlotWait, "kill ×": r.PlotUpload, "percentile": r.PlotPhones} {
		var svg bytes.Buffer
		var parsed struct {
			Texts []string `xml:"text"`
		}
		if err := errors.Join(plot(&svg), xml.Unmarshal(svg.Bytes(), &parsed)); err != nil {
			t.Fatal(err)
		}
		texts := strings.Join(parsed.Texts, "\n")
		if !strings.Contains(texts, want) || !strings.Contains(texts, r.Name) || regexp.MustCompile("NaN|Inf").Match(svg.Bytes()) {
			t.Errorf("want %q in\n%s", want, &svg)
		}
	}
}

func TestSizesAreDrawnOnALogarithmicAxis(t *testing.T) {
	sized := func(phones int, wait Figure) *Report {
		return &Report{Participants: phones, Channels: []Channels{{WaitMS: Spread{P50: wait, P99: wait}}}}
	}
	reports := []*Report{sized(1000, 300), sized(10, 100), sized(100, 150), sized(100, 250)}
	var svg strings.Builder
	// Equal steps on both axes, with the mean of the two reports of 100 phones in the middle.
	if err := PlotSizes(&svg, reports); err != nil || !strings.Contains(svg.String(), `points="56.0,198.9 374.0,141.7 692.0,84.6"`) {
		t.Error(err, &svg)
	}
	for _, bad := range [][]*Report{nil, reports[2:], {sample(), sized(10, 1)}, {{}, {}}} {
		if PlotSizes(io.Discard, bad) == nil {
			t.Errorf("no error for %v", bad)
		}
	}
}

func TestGoodputIsDrawnInOrderOfLoad(t *testing.T) {
	reports := []*Report{{OfferedPerS: 200, GoodputPerS: 100}, {OfferedPerS: 100, GoodputPerS: 100}, {}}
	var svg strings.Builder
	if err := PlotGoodput(&svg, reports); err != nil || !strings.Contains(svg.String(), `points="56.0,256.0 374.0,89.3 692.0,89.3"`) {
		t.Error(err, &svg)
	}
}
