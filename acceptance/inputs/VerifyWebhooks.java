import com.standardwebhooks.Webhook;
import java.net.http.HttpHeaders;
import java.util.List;
import java.util.Map;

/** Arguments: the secret, and then the ID, timestamp, signature and body of each webhook. Prints whether each is valid. */
void main(String[] arguments) throws Exception {
    for (int index = 1; index < arguments.length; index += 4) {
        Map<String, List<String>> headers = Map.of(
                "webhook-id", List.of(arguments[index]),
                "webhook-timestamp", List.of(arguments[index + 1]),
                "webhook-signature", List.of(arguments[index + 2]));
        try {
            new Webhook(arguments[0]).verify(arguments[index + 3], HttpHeaders.of(headers, (_, _) -> true));
            IO.println("valid");
        } catch (com.standardwebhooks.exceptions.WebhookVerificationException _) {
            IO.println("invalid");
        }
    }
}
