package commandline

import "strconv"

// EscapeText keeps control characters and invalid UTF-8 from reaching a terminal.
func EscapeText(text string) string {
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}
