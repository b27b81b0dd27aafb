//! Says a store's errors in a user's words: what is wrong, and what to do next.
//!
//! The client library keeps its causes private, so its messages are all there is to go by. One that is not recognized
//! is passed on as it is. Nothing is decided by these words: an error's [kind](crate::Kind) is found apart.

/// Without credentials, the client asks this address for the machine's.
const METADATA_SERVICE: &str = "169.254.169.254";
const OTHER_METADATA_SERVICES: [&str; 2] =
    ["/computeMetadata/v1/instance/service-accounts/", "/metadata/identity/oauth2/token"];
const NO_CREDENTIALS: &str = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (~/.aws/credentials is not read)";
const NO_OTHER_CREDENTIALS: &str =
    "set GOOGLE_APPLICATION_CREDENTIALS for gs://, or AZURE_STORAGE_ACCOUNT_KEY for az://";
pub(crate) const BAD_CERTIFICATE: &str = "invalid peer certificate";
pub(crate) const REDIRECT: &str = "Received redirect without LOCATION";
const ADVICE: [(&str, &str); 7] = [
    ("AuthorizationHeaderMalformed", "check AWS_REGION"),
    ("x-amz-checksum", "set AWS_CHECKSUM_ALGORITHM=sha256"),
    ("InvalidAccessKeyId", "check AWS_ACCESS_KEY_ID"),
    ("SignatureDoesNotMatch", "check AWS_SECRET_ACCESS_KEY and AWS_REGION"),
    ("ExpiredToken", "renew AWS_SESSION_TOKEN"),
    ("AccessDenied", "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to keys that may use it"),
    ("NoSuchBucket", "check the bucket's name and --s3-endpoint"),
];
const NOISE: [&str; 8] = [
    "Generic GCS error: ",
    "Generic MicrosoftAzure error: ",
    "Generic S3 error: ",
    "Generic Storage error: ",
    "Generic LocalFileSystem error: ",
    "Error performing list request: ",
    "Unable to walk dir: ",
    "IO error for operation on ",
];

pub fn describe(error: &dyn std::error::Error) -> String {
    let message = error.to_string();
    if OTHER_METADATA_SERVICES.iter().any(|service| message.contains(service)) {
        return format!("there are no credentials: {NO_OTHER_CREDENTIALS}");
    }
    if message.contains(&format!("http://{METADATA_SERVICE}/")) {
        return format!("there are no credentials: {NO_CREDENTIALS}");
    }
    if let Some((_, flaw)) = message.split_once(BAD_CERTIFICATE) {
        let advice = "if a private authority has signed it, name that one's certificate in AWS_CA_BUNDLE";
        return format!("the store has an {BAD_CERTIFICATE}{flaw}; {advice}");
    }
    if message.contains(REDIRECT) {
        return "the store answered 301 Moved Permanently; check AWS_REGION and --s3-endpoint".into();
    }
    if let Some((_, answer)) = message.split_once("status code: ")
        && let Some((_, advice)) = ADVICE.iter().find(|(code, _)| answer.contains(code))
    {
        return format!("the store answered {answer}; {advice}");
    }
    NOISE.iter().fold(message, |message, noise| message.replace(noise, ""))
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Redacted(String, #[source] Box<dyn std::error::Error + Send + Sync>);

/// The library hides the URLs of its requests to Azure, since they hold the SAS token, but not that of a deletion.
pub(crate) fn without_signature(error: object_store::Error) -> object_store::Error {
    let object_store::Error::Generic { store: store @ "MicrosoftAzure", source } = error else { return error };
    let message = source.to_string();
    let words = message.split(' ').map(|word| word.split_once('?').map_or(word, |(url, _)| url));
    let redacted = Redacted(words.collect::<Vec<_>>().join(" "), root_cause(&*source).to_string().into());
    object_store::Error::Generic { store, source: redacted.into() }
}

pub(crate) fn root_cause<'a>(error: &'a (dyn std::error::Error + 'static)) -> &'a (dyn std::error::Error + 'static) {
    std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error)
}

/// What a request that failed is waiting for, while it is retried.
pub(crate) fn awaited(server: &str, error: &(dyn std::error::Error + 'static)) -> String {
    match server {
        METADATA_SERVICE => format!("this machine's AWS credentials; if it has none, {NO_CREDENTIALS}"),
        _ => format!("the store at {server}: {}", root_cause(error)),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn errors_lose_their_noise_and_gain_advice() {
        let describe =
            |store, text: &str| super::describe(&object_store::Error::Generic { store, source: text.into() });
        let refusal =
            "Error performing GET http://s/b in 1ms - Server returned non-2xx status code: 404 Not Found: NoSuchBucket";
        assert_eq!(
            describe("S3", refusal),
            "the store answered 404 Not Found: NoSuchBucket; check the bucket's name and --s3-endpoint"
        );
        assert!(
            describe("S3", "Error performing PUT http://169.254.169.254/latest/api/token")
                .starts_with("there are no credentials")
        );
        assert_eq!(describe("Storage", "/etc/x: Permission denied"), "/etc/x: Permission denied");
    }
}
