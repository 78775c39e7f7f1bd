package main

import (
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"

	"kestrel.example/skein/bench/labrun"
)

// draw writes a plot with a mark for each run, and a line on which goodput equals the offered load.
func draw(path string, builds []labrun.Build, results map[string][]result) error {
	p := plot.New()
	p.X.Label.Text, p.Y.Label.Text = "Offered, thousand deliveries a second", "Goodput, thousand deliveries a second"
	p.X.Min, p.Y.Min = 0, 0
	p.Legend.Top, p.Legend.Left = true, true
	ideal := plotter.NewFunction(func(offered float64) float64 { return offered })
	ideal.Dashes = plotutil.Dashes(1)
	p.Add(plotter.NewGrid(), ideal)
	p.Legend.Add("all that is offered", ideal)
	var series []any
	for _, b := range builds {
		var points plotter.XYs
		for _, r := range results[b.Name] {
			points = append(points, plotter.XY{X: r.offered / 1000, Y: r.goodput / 1000})
		}
		series = append(series, b.Name, points)
	}
	if err := plotutil.AddScatters(p, series...); err != nil {
		return err
	}
	return p.Save(18*vg.Centimeter, 11*vg.Centimeter, path)
}
