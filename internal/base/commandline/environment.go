package commandline

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const (
	variablePrefix     = "TAILRACE_"
	fallbackAnnotation = "fallback-variable"
	refusalAnnotation  = "refuses-variable"
	// maxTypoCount is the edit distance up to which a variable counts as a misspelling.
	maxTypoCount = 2
)

// serviceLink matches the variables that Kubernetes sets for each Service whose name starts with "tailrace".
var serviceLink = regexp.MustCompile(`_(SERVICE_HOST|SERVICE_PORT(_\w+)?|PORT(_\d+_\w+)?)$`)

// FormatVariableName returns the environment variable of a flag.
func FormatVariableName(flagName string) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// AcceptEtcdctlVariables lets etcdctl's variable supply the default of each of flagNames.
func AcceptEtcdctlVariables(flags *pflag.FlagSet, flagNames ...string) {
	for _, name := range flagNames {
		flags.Lookup(name).Annotations = map[string][]string{fallbackAnnotation: {"ETCDCTL_" + strings.TrimPrefix(FormatVariableName(name), variablePrefix)}}
	}
}

// RefuseVariables makes the variable of each of flagNames an error, unless the flag is given. It is for a flag that selects what its
// command changes or consents to it, and whose name another command uses too: a variable may have been exported for that one.
func RefuseVariables(flags *pflag.FlagSet, flagNames ...string) {
	for _, name := range flagNames {
		cobra.CheckErr(flags.SetAnnotation(name, refusalAnnotation, []string{"true"}))
	}
}

func applyEnvironment(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := FormatVariableName(flag.Name)
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if flag.Annotations[refusalAnnotation] != nil {
				errs = append(errs, fmt.Errorf("%s may be meant for another command, so this one takes --%s only as a flag: unset the variable, or give the flag", variable, flag.Name))
			} else if err := flags.Set(flag.Name, value); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", variable, err))
			}
		}
		// The flag does not count as given, so the variable selects no other form of a command.
		for _, fallback := range flag.Annotations[fallbackAnnotation] {
			if value := os.Getenv(fallback); value != "" && !flag.Changed {
				if err := flag.Value.Set(value); err != nil {
					errs = append(errs, fmt.Errorf("%s: %w", fallback, err))
				}
			}
		}
	})
	return errors.Join(errs...)
}

// checkEnvironment refuses a variable that resembles one of command's, because a member would
// otherwise run without, for example, its trusted CAs. It warns of others that no command has.
func checkEnvironment(command *cobra.Command) error {
	known := map[string]bool{}
	for pending := []*cobra.Command{command.Root(), command}; len(pending) > 0; pending = append(pending[1:], pending[0].Commands()...) {
		pending[0].Flags().VisitAll(func(flag *pflag.Flag) { known[FormatVariableName(flag.Name)] = true })
	}
	var errs []error
	for _, entry := range slices.Sorted(slices.Values(os.Environ())) {
		variable, value, _ := strings.Cut(entry, "=")
		if !strings.HasPrefix(variable, variablePrefix) || value == "" || known[variable] || serviceLink.MatchString(variable) {
			continue
		}
		var candidates []string
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if other := FormatVariableName(flag.Name); strings.HasPrefix(other, variable+"_") || measureEditDistance(variable, other) <= maxTypoCount {
				candidates = append(candidates, other)
			}
		})
		if len(candidates) > 0 {
			errs = append(errs, fmt.Errorf("the environment variable %s belongs to no flag: rename it to %s, or unset it", variable, strings.Join(candidates, " or ")))
		} else {
			slog.Warn("ignoring an environment variable that belongs to no flag", "variable", variable)
		}
	}
	return errors.Join(errs...)
}

// measureEditDistance returns the Levenshtein distance.
func measureEditDistance(left, right string) int {
	row := make([]int, len(right)+1)
	for index := range row {
		row[index] = index
	}
	for leftIndex := range len(left) {
		diagonal := row[0]
		row[0]++
		for index := range len(right) {
			if left[leftIndex] != right[index] {
				diagonal++
			}
			diagonal, row[index+1] = row[index+1], min(diagonal, row[index]+1, row[index+1]+1)
		}
	}
	return row[len(right)]
}

// trimLists removes the spaces around the elements of each list of strings, and the empty elements.
func trimLists(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if list, isList := flag.Value.(pflag.SliceValue); isList && flag.Value.Type() == "stringSlice" {
			var trimmed []string
			for _, element := range list.GetSlice() {
				if element = strings.TrimSpace(element); element != "" {
					trimmed = append(trimmed, element)
				}
			}
			err = errors.Join(err, list.Replace(trimmed))
		}
	})
	return err
}
