package backends

// ListSchemes returns the scheme of each back end.
func ListSchemes() (schemes []string) {
	for _, provider := range providers {
		schemes = append(schemes, provider.scheme)
	}
	return schemes
}
