// Command plot draws waits against bytes as SVG, from the output of "skein-bench csv":
//
//	go run ./cmd/plot <results/fifty.csv >../docs/images/wait-against-bytes.svg
package main

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"image/color"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// styles stay apart for colour-blind readers. Systems take them in the order of their names.
var styles = []draw.GlyphStyle{
	{Color: color.RGBA{0xd5, 0x5e, 0x00, 0xff}, Shape: draw.PyramidGlyph{}, Radius: 3},
	{Color: color.RGBA{0xcc, 0x79, 0xa7, 0xff}, Shape: draw.BoxGlyph{}, Radius: 3},
	{Color: color.RGBA{0x00, 0x72, 0xb2, 0xff}, Shape: draw.CircleGlyph{}, Radius: 4},
	{Color: color.Gray{0x66}, Shape: draw.RingGlyph{}, Radius: 4},
}

func main() {
	if err := run(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(2)
	}
}

func run(in io.Reader, out io.Writer) error {
	rows, err := csv.NewReader(in).ReadAll()
	if err != nil {
		return err
	} else if len(rows) < 2 {
		return errors.New("want a header and at least one run")
	}
	plot.DefaultFont = font.Font{Typeface: "Liberation", Variant: "Sans"}
	var panels []*plot.Plot
	for _, panel := range []struct{ column, label string }{
		{"p99_ms", "p99 wait, ms"}, {"p50_ms", "Median wait, ms"},
	} {
		systems, err := points(rows, panel.column)
		if err != nil {
			return err
		}
		p, err := newPanel(panel.label, systems, len(panels) == 0)
		if err != nil {
			return err
		}
		panels = append(panels, p)
	}
	svg := vgsvg.New(660, 330)
	page := draw.New(svg)
	page.SetColor(color.White)
	page.Fill(page.Path())
	tiles := draw.Tiles{Rows: 1, Cols: len(panels), PadX: 16, PadTop: 8, PadBottom: 8, PadLeft: 8, PadRight: 12}
	for i, canvas := range plot.Align([][]*plot.Plot{panels}, tiles, page)[0] {
		panels[i].Draw(canvas)
	}
	_, err = svg.WriteTo(out)
	return err
}

// points returns, for each system, a point for each run, sorted: its bytes, and its value in a column.
func points(rows [][]string, column string) (map[string]plotter.XYs, error) {
	var at [3]int
	for i, name := range []string{"system", "bytes_per_delivery", column} {
		if at[i] = slices.Index(rows[0], name); at[i] < 0 {
			return nil, fmt.Errorf("no column %q", name)
		}
	}
	systems := map[string]plotter.XYs{}
	for _, row := range rows[1:] {
		x, errX := strconv.ParseFloat(row[at[1]], 64)
		y, errY := strconv.ParseFloat(row[at[2]], 64)
		if err := errors.Join(errX, errY); err != nil {
			return nil, err
		}
		if y <= 0 {
			return nil, fmt.Errorf("%s is %v, which has no place on a logarithmic axis", column, y)
		}
		systems[row[at[0]]] = append(systems[row[at[0]]], plotter.XY{X: x, Y: y})
	}
	for _, all := range systems {
		slices.SortFunc(all, func(a, b plotter.XY) int { return cmp.Or(cmp.Compare(a.X, b.X), cmp.Compare(a.Y, b.Y)) })
	}
	return systems, nil
}

// frontier returns those of the sorted points that no cheaper one beats. A crowded machine only adds to a
// wait, so these are the runs that do a system most justice.
func frontier(sorted plotter.XYs) plotter.XYs {
	best := plotter.XYs{sorted[0]}
	for _, point := range sorted[1:] {
		if point.Y < best[len(best)-1].Y {
			best = append(best, point)
		}
	}
	return best
}

func newPanel(label string, systems map[string]plotter.XYs, legend bool) (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Legend.Top, p.Legend.Left = label, "Bytes a delivery", true, true
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{0xe4}, color.Gray{0xe4}
	p.Add(grid)
	for i, system := range slices.Sorted(maps.Keys(systems)) {
		marks, errMarks := plotter.NewScatter(systems[system])
		line, errLine := plotter.NewLine(frontier(systems[system]))
		if err := errors.Join(errMarks, errLine); err != nil {
			return nil, err
		}
		marks.GlyphStyle = styles[i%len(styles)]
		line.Color = marks.Color
		p.Add(line, marks)
		if legend {
			p.Legend.Add(system, marks)
		}
	}
	p.X.Min, p.X.Max = 0, 1.05*p.X.Max
	p.Y.Min, p.Y.Max = p.Y.Min/1.2, 2*p.Y.Max // room for the legend
	var ticks plot.ConstantTicks
	for _, value := range []float64{10, 20, 50, 100, 200, 300, 500, 1000, 2000, 5000} {
		ticks = append(ticks, plot.Tick{Value: value, Label: fmt.Sprint(value)})
	}
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, ticks
	return p, nil
}
