package main

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlotConnectsTheMedianOfEachScale(t *testing.T) {
	header := strings.Join(columnNames, ",") + "\n"
	runs, err := readRuns(strings.NewReader(header + "a<b,2,1,1000,1,1,5,false\na<b,1,1,1000,1,1,5,false\na<b,1,1,10,1,1,5,true\na<b,1,1,100,1,1,5,true\n"))
	require.NoError(t, err)
	var document struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"g>polyline"`
	}
	require.NoError(t, xml.Unmarshal(drawPlot(runs), &document))
	require.Len(t, document.Lines, 4)
	require.Equal(t, "165.0,120.0 330.0,60.0 ", document.Lines[1].Points)

	_, err = readRuns(strings.NewReader(header + "a,1,,1,1,1,5,true\n"))
	require.ErrorContains(t, err, "line 2")
	_, err = readRuns(strings.NewReader("a,b\n1,2\n"))
	require.ErrorContains(t, err, "expected the header")
}
