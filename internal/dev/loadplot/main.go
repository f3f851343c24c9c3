// Command loadplot reads the output of `scripts/benchmark capacity`, and writes latency against load as SVG.
package main

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
)

var columnNames = []string{"system", "scale", "write_p50_ms", "write_p99_ms", "read_p50_ms", "read_p99_ms", "cores", "sustained"}

// The layout is in pixels.
const (
	panelWidth, panelHeight = 330, 240
	leftMargin, topMargin   = 52, 52
	bottomMargin            = 46
	rightMargin             = 16
	legendEntryWidth        = 130
)

const (
	// The vertical axis is logarithmic, from 1 ms over decadeCount powers of ten.
	decadeCount       = 4
	limitMilliseconds = 150
)

var seriesColors = []string{"#1f6fb2", "#c8601a", "#6b6b6b"}

// run is one row. latencies holds the p50 and p99 of writes, and then those of reads.
type run struct {
	system      string
	scale       float64
	latencies   [4]float64
	isSustained bool
}

func main() {
	runs, err := readRuns(os.Stdin)
	if err == nil {
		_, err = os.Stdout.Write(drawPlot(runs))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "loadplot:", err)
		os.Exit(1)
	}
}

func readRuns(input io.Reader) (runs []run, err error) {
	rows, err := csv.NewReader(input).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) < 2 || !slices.Equal(rows[0], columnNames) {
		return nil, fmt.Errorf("expected the header %v and at least one row", columnNames)
	}
	for rowIndex, row := range rows[1:] {
		parsed := run{system: row[0]}
		parsed.isSustained, err = strconv.ParseBool(row[7])
		for index, number := range []*float64{&parsed.scale, &parsed.latencies[0], &parsed.latencies[1], &parsed.latencies[2], &parsed.latencies[3]} {
			var numberErr error
			*number, numberErr = strconv.ParseFloat(row[1+index], 64)
			err = errors.Join(err, numberErr)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", rowIndex+2, err)
		}
		runs = append(runs, parsed)
	}
	return runs, nil
}

// plot is an SVG document in progress.
type plot struct {
	bytes.Buffer
	maxScale float64
}

func (p *plot) getX(scale float64) float64 { return scale / p.maxScale * panelWidth }

func getY(milliseconds float64) float64 {
	return panelHeight * (1 - min(math.Log10(max(milliseconds, 1)), decadeCount)/decadeCount)
}

func (p *plot) drawText(x, y float64, anchor, color, text string) {
	fmt.Fprintf(p, `<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, color, html.EscapeString(text))
}

func drawPlot(runs []run) []byte {
	var systems []string
	p := &plot{maxScale: 1}
	for _, r := range runs {
		if p.maxScale = max(p.maxScale, math.Ceil(r.scale)); !slices.Contains(systems, r.system) {
			systems = append(systems, r.system)
		}
	}
	const width, height = 2*(leftMargin+panelWidth) + rightMargin, topMargin + panelHeight + bottomMargin
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12" role="img">`+"\n", width, height)
	p.WriteString(`<title>Latency against load</title><rect width="100%" height="100%" fill="#fff"/>` + "\n")
	p.drawText(width-rightMargin, 18, "end", "#555", "solid: p99, dashed: p50, hollow: not sustained")
	for index, system := range systems {
		p.drawText(float64(leftMargin+index*legendEntryWidth), 18, "start", seriesColors[index%len(seriesColors)], "● "+system)
	}
	for panelIndex, title := range []string{"Write, ms", "Default read, ms"} {
		fmt.Fprintf(p, `<g transform="translate(%d %d)">`+"\n", leftMargin+panelIndex*(leftMargin+panelWidth), topMargin)
		p.drawAxes(title)
		for index, system := range systems {
			own := slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return r.system != system })
			p.drawSeries(own, 2*panelIndex, seriesColors[index%len(seriesColors)], "4 3")
			p.drawSeries(own, 2*panelIndex+1, seriesColors[index%len(seriesColors)], "none")
		}
		p.WriteString("</g>\n")
	}
	p.WriteString("</svg>\n")
	return p.Bytes()
}

func (p *plot) drawAxes(title string) {
	p.drawText(0, -10, "start", "#222", title)
	drawLevel := func(milliseconds float64, color string) {
		fmt.Fprintf(p, `<path d="M0 %.1fh%d" stroke="%s"/>`, getY(milliseconds), panelWidth, color)
		p.drawText(-6, getY(milliseconds)+3, "end", "#555", fmt.Sprint(milliseconds))
	}
	for exponent := range decadeCount + 1 {
		drawLevel(math.Pow10(exponent), "#e4e4e4")
	}
	drawLevel(limitMilliseconds, "#e6b3b3")
	for scale := 0.0; scale <= p.maxScale; scale++ {
		fmt.Fprintf(p, `<path d="M%.1f 0v%d" stroke="#e4e4e4"/>`, p.getX(scale), panelHeight)
		p.drawText(p.getX(scale), panelHeight+16, "middle", "#555", fmt.Sprint(scale, "x"))
	}
	p.drawText(panelWidth/2, panelHeight+34, "middle", "#555", "multiple of the reference load")
}

// drawSeries draws a point for each of runs, and a line through the median of each scale. It sorts runs.
func (p *plot) drawSeries(runs []run, latencyIndex int, color, dashes string) {
	slices.SortFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.scale, b.scale), cmp.Compare(a.latencies[latencyIndex], b.latencies[latencyIndex]))
	})
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="1.5" stroke-dasharray="%s" points="`, color, dashes)
	for start, end := 0, 1; start < len(runs); end++ {
		if end == len(runs) || runs[end].scale != runs[start].scale {
			median := runs[(start+end)/2]
			fmt.Fprintf(p, "%.1f,%.1f ", p.getX(median.scale), getY(median.latencies[latencyIndex]))
			start = end
		}
	}
	p.WriteString("\"/>\n")
	for _, r := range runs {
		fill := "#fff"
		if r.isSustained {
			fill = color
		}
		fmt.Fprintf(p, `<circle cx="%.1f" cy="%.1f" r="2.5" stroke="%s" fill="%s"/>`+"\n", p.getX(r.scale), getY(r.latencies[latencyIndex]), color, fill)
	}
}
