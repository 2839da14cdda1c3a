package byzantine

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestCheatEditsOnlyTheBytesAfterAnAnswer(t *testing.T) {
	wrap := editBodies(isContentRequest, func(_ context.Context, output http.ResponseWriter, data []byte) error {
		_, err := output.Write([]byte(strings.ToUpper(string(data))))
		return err
	})
	for answerLength, expected := range map[string]string{"6": "answerFILE", "": "answerfile"} {
		recorder := httptest.NewRecorder()
		wrap(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set(protocol.AnswerLengthHeader, answerLength)
			writer.WriteHeader(http.StatusOK)
			for _, part := range []string{"ans", "werfi", "le"} {
				_, _ = writer.Write([]byte(part))
			}
		})).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, protocol.SmallQueryRoute+"query?"+protocol.FormatRelayParameters(0), nil))
		if actual := recorder.Body.String(); actual != expected {
			t.Errorf("body=%q with answerLength=%q, expected %q", actual, answerLength, expected)
		}
	}
}
