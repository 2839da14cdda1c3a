package gateway

import "net/http"

// allowOtherOrigins lets a script of any origin read the response, whatever its status. Every route is
// public and none uses credentials.
func (r *request) allowOtherOrigins() {
	r.addHeader("Access-Control-Allow-Origin", "*")
	r.addHeader("Access-Control-Expose-Headers", "*")
}

// answerPreflight permits the request fields that need a preflight, such as a suffix range, If-None-Match, or the Content-Type of a POST.
func (r *request) answerPreflight() {
	r.addHeader("Access-Control-Allow-Methods", "GET, HEAD")        // POST needs no permission.
	r.addHeader("Access-Control-Allow-Headers", "*, Authorization") // The wildcard excludes that field.
	r.addHeader("Access-Control-Max-Age", "86400")
	r.writeHeader(http.StatusNoContent, -1)
}
