// Package console serves the read-only web console. Its files are public and need no build step.
// They get all data through the JSON gateway, with the visitor's own credentials.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

const path = "/ui/"

// contentSecurityPolicy allows only the console's own files, and no markup from strings.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// Register adds the console to mux, which must also serve the gateway.
func Register(mux *http.ServeMux) {
	static, _ := fs.Sub(files, "static") // The name is valid.
	fileServer := http.StripPrefix(path, http.FileServerFS(static))
	mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		// An upgrade must not leave a browser with files of two releases.
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
