package report

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// The plots' measures, in pixels.
const (
	plotWidth, plotHeight = 720.0, 300.0
	plotLeft, plotRight   = 56.0, plotWidth - 28
	plotTop, plotBottom   = 56.0, plotHeight - 44
)

// maxMarks is the most rounds of one fault that are drawn as lines. More would hide the curves, so
// they are drawn as ticks along the axis.
const maxMarks = 6

// Colours that stay apart for colour-blind readers.
const blue, orange, grey = "#0072b2", "#d55e00", "#666"

type point struct{ x, y Figure }

type curve struct {
	name, colour string
	points       []point
}

type plot struct {
	title, xLabel string
	xMin, xMax    Figure
	// xTicks, if there are any, make the axis logarithmic.
	xTicks []Figure
	curves []curve
	faults []Fault
}

// PlotWait draws the wait of live pairs over the sending period as SVG, with the faults marked.
func (r *Report) PlotWait(w io.Writer) error {
	return r.overTime("Wait in ms",
		curve{"p99", orange, r.series(func(s Step) (Figure, bool) { return s.WaitP99MS, s.Pairs > 0 })},
		curve{"p50", blue, r.series(func(s Step) (Figure, bool) { return s.WaitP50MS, s.Pairs > 0 })},
	).write(w)
}

// PlotUpload draws the phones' upload over the sending period as SVG, with the faults marked.
func (r *Report) PlotUpload(w io.Writer) error {
	return r.overTime("Upload in Mbit/s",
		curve{"busiest phone", orange, r.series(func(s Step) (Figure, bool) { return s.UploadMaxMbit, true })},
		curve{"mean", blue, r.series(func(s Step) (Figure, bool) { return s.UploadMeanMbit, true })},
	).write(w)
}

// PlotPhones draws how the upload is shared among the phones as SVG.
func (r *Report) PlotPhones(w io.Writer) error {
	c := curve{name: "mean over the sending period", colour: blue}
	for percent, upload := range r.UploadByPhoneMbit {
		c.points = append(c.points, point{Figure(percent), upload})
	}
	return plot{title: r.title("Upload per phone in Mbit/s"), xLabel: "percentile of phones", xMax: 100, curves: []curve{c}}.write(w)
}

// PlotSizes draws the first channel's wait against the number of phones as SVG, on a logarithmic axis. Where
// several reports have one size, such as those of different seeds, it draws their mean.
func PlotSizes(w io.Writer, reports []*Report) error {
	bySize := map[Figure][]Spread{}
	for _, r := range reports {
		if r.Name != reports[0].Name || r.Mode != reports[0].Mode || r.Participants < 1 || len(r.Channels) == 0 {
			return errors.New("the reports must be of one scenario, and all simulated or all real")
		}
		size := Figure(r.Participants)
		bySize[size] = append(bySize[size], r.Channels[0].WaitMS)
	}
	sizes := slices.Sorted(maps.Keys(bySize))
	if len(sizes) < 2 {
		return errors.New("the reports must differ in their number of phones")
	}
	p99, p50 := curve{name: "p99", colour: orange}, curve{name: "p50", colour: blue}
	for _, size := range sizes {
		var sum Spread
		for _, wait := range bySize[size] {
			sum.P50, sum.P99 = sum.P50+wait.P50, sum.P99+wait.P99
		}
		count := Figure(len(bySize[size]))
		p50.points, p99.points = append(p50.points, point{size, sum.P50 / count}), append(p99.points, point{size, sum.P99 / count})
	}
	return plot{
		title: fmt.Sprintf("Wait in ms: %s, %s", reports[0].Name, reports[0].how()), xLabel: "phones, on a logarithmic scale",
		xMin: sizes[0], xMax: sizes[len(sizes)-1], xTicks: sizes, curves: []curve{p99, p50},
	}.write(w)
}

// PlotGoodput draws the goodput against the offered load as SVG.
func PlotGoodput(w io.Writer, reports []*Report) error {
	return overLoad(reports, "Goodput in messages a second", "goodput", func(r *Report) Figure { return r.GoodputPerS }).write(w)
}

// PlotLoadWait draws the first channel's p99 against the offered load as SVG. Refused sends do not count.
func PlotLoadWait(w io.Writer, reports []*Report) error {
	return overLoad(reports, "Wait in ms", "p99", func(r *Report) Figure {
		if len(r.Channels) == 0 {
			return 0
		}
		return r.Channels[0].DeliveredWaitMS.P99
	}).write(w)
}

func overLoad(reports []*Report, what, name string, value func(*Report) Figure) plot {
	c := curve{name: name, colour: blue}
	for _, r := range reports {
		c.points = append(c.points, point{r.OfferedPerS, value(r)})
	}
	slices.SortFunc(c.points, func(a, b point) int { return cmp.Compare(a.x, b.x) })
	return plot{title: reports[0].title(what), xLabel: "messages offered a second", xMax: max(1, c.points[len(c.points)-1].x), curves: []curve{c}}
}

func (r *Report) title(what string) string {
	return fmt.Sprintf("%s: %s, %d phones, %s", what, r.Name, r.Participants, r.how())
}

func (r *Report) how() string {
	if r.Mode == "sim" {
		return "simulated"
	}
	return "real processes"
}

func (r *Report) series(value func(Step) (Figure, bool)) []point {
	var points []point
	for _, step := range r.Timeline {
		if y, ok := value(step); ok {
			points = append(points, point{Figure(step.AtS), y})
		}
	}
	return points
}

func (r *Report) overTime(what string, curves ...curve) plot {
	p := plot{title: r.title(what), xLabel: "seconds of the sending period", xMax: 1, curves: curves, faults: r.Faults}
	for _, step := range r.Timeline {
		p.xMax = max(p.xMax, Figure(step.AtS+1))
	}
	return p
}

// canvas collects SVG elements, and maps figures to pixels.
type canvas struct {
	strings.Builder
	plot
	yMax Figure
}

func (c *canvas) x(value Figure) float64 {
	share := float64(value / c.xMax)
	if c.xTicks != nil {
		share = math.Log(float64(value/c.xMin)) / math.Log(float64(c.xMax/c.xMin))
	}
	return plotLeft + min(share, 1)*(plotRight-plotLeft)
}

func (c *canvas) y(value Figure) float64 {
	return plotBottom - float64(min(value/c.yMax, 1))*(plotBottom-plotTop)
}

func (c *canvas) text(x, y float64, anchor, colour, text string) {
	fmt.Fprintf(c, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(text))
}

func (c *canvas) line(x1, y1, x2, y2 float64, colour, dashes string) {
	fmt.Fprintf(c, `<path d="M%.1f %.1fL%.1f %.1f" stroke="%s" stroke-dasharray="%s"/>`+"\n", x1, y1, x2, y2, colour, dashes)
}

func (p plot) write(w io.Writer) error {
	c := &canvas{plot: p}
	for _, curve := range p.curves {
		for _, point := range curve.points {
			if point.y != Endless {
				c.yMax = max(c.yMax, point.y)
			}
		}
	}
	if c.yMax == 0 {
		c.yMax = 1
	}
	yStep := roundStep(c.yMax)
	c.yMax = yStep * Figure(math.Floor(float64(c.yMax/yStep))+1)

	fmt.Fprintf(c, `<svg xmlns="http://www.w3.org/2000/svg" width="%[1]v" height="%[2]v" viewBox="0 0 %[1]v %[2]v" `+
		`font-family="sans-serif" font-size="12">`+"\n"+`<rect width="100%%" height="100%%" fill="white"/>`+"\n", plotWidth, plotHeight)
	c.text(plotLeft, 20, "start", "black", p.title)
	c.axes(yStep)
	c.markFaults(p.faults)
	for i, curve := range p.curves {
		c.text(plotLeft+float64(i)*120, 38, "start", curve.colour, "— "+curve.name)
		c.curve(curve)
	}
	c.WriteString("</svg>\n")
	_, err := io.WriteString(w, c.String())
	return err
}

// roundStep returns 1, 2 or 5 times a power of ten, so that span has three to eight such steps.
func roundStep(span Figure) Figure {
	step := Figure(math.Pow(10, math.Floor(math.Log10(float64(span/8)))))
	for _, factor := range []Figure{1, 2, 5} {
		if span <= 8*step*factor {
			return step * factor
		}
	}
	return step * 10
}

func (c *canvas) axes(yStep Figure) {
	for y := Figure(0); y < c.yMax+yStep/2; y += yStep {
		c.line(plotLeft, c.y(y), plotRight, c.y(y), "#ddd", "none")
		c.text(plotLeft-6, c.y(y)+4, "end", grey, y.String())
	}
	ticks := c.xTicks
	for x := Figure(0); c.xTicks == nil && x <= c.xMax; x += roundStep(c.xMax) {
		ticks = append(ticks, x)
	}
	for _, x := range ticks {
		c.text(c.x(x), plotBottom+18, "middle", grey, x.String())
	}
	c.text((plotLeft+plotRight)/2, plotBottom+36, "middle", grey, c.xLabel)
}

func (c *canvas) markFaults(faults []Fault) {
	var frequent []string
	labelAt := plotTop
	for _, f := range faults {
		if len(f.AtS) > maxMarks {
			frequent = append(frequent, f.Kind)
		} else {
			labelAt += 13
		}
		for _, at := range f.AtS {
			if len(f.AtS) > maxMarks {
				c.line(c.x(at), plotBottom-6, c.x(at), plotBottom, grey, "none")
				continue
			}
			c.line(c.x(at), plotTop, c.x(at), plotBottom, grey, "4 3")
			c.text(c.x(at)+4, labelAt, "start", grey, fmt.Sprintf("%s ×%d", f.Kind, f.Hits/len(f.AtS)))
		}
	}
	if len(frequent) > 0 {
		c.text(plotRight, 38, "end", grey, "ticks: "+strings.Join(frequent, ", "))
	}
}

// curve draws an endless value at the top edge, with a sign that says so.
func (c *canvas) curve(curve curve) {
	var points []string
	for _, p := range curve.points {
		points = append(points, fmt.Sprintf("%.1f,%.1f", c.x(p.x), c.y(p.y)))
		if p.y == Endless {
			c.text(c.x(p.x), plotTop-3, "middle", curve.colour, "∞")
		}
	}
	fmt.Fprintf(c, `<polyline fill="none" stroke="%s" stroke-width="2" points="%s"/>`+"\n", curve.colour, strings.Join(points, " "))
}
