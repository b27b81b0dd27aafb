//! Sorts a store's errors, and says them in a user's words: what is wrong, and what to do next.
//!
//! The client library keeps its causes private, so its messages are all there is to go by. One that is not recognized
//! is passed on as it is.

/// Without credentials, the client asks this address for the machine's.
const METADATA_SERVICE: &str = "169.254.169.254";
const NO_CREDENTIALS: &str = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (~/.aws/credentials is not read)";
const NO_OTHER_CREDENTIALS: &str =
    "set GOOGLE_APPLICATION_CREDENTIALS for gs://, or AZURE_STORAGE_ACCOUNT_KEY for az://";
pub(crate) const BAD_CERTIFICATE: &str = "invalid peer certificate";
const REDIRECT: &str = "Received redirect without LOCATION";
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
    if ["/computeMetadata/", "/metadata/identity/"].iter().any(|service| message.contains(service)) {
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

/// Whether a bucket's error is an outage, and not a refusal that the same request would meet again.
pub(crate) fn may_pass(message: &str) -> bool {
    // A role's token is renewed by the next request.
    const PASSING: [&str; 5] = ["RequestTimeout", "ExpiredToken", "InternalError", "SlowDown", "ServiceUnavailable"];
    // The deletion of a key is refused inside an answer of 200: by S3 with a word, and by Azure with a status.
    match message.rsplit_once("status code: ").or(message.rsplit_once("(code: ")) {
        Some((_, answer)) if answer.starts_with("501") => false,
        Some((_, answer)) => {
            ["5", "408", "429"].iter().any(|status| answer.starts_with(status))
                || PASSING.iter().any(|code| answer.contains(code))
        }
        None => !message.contains(BAD_CERTIFICATE) && !message.contains(REDIRECT),
    }
}

/// Whether an error, as [`describe`] gives it, says that the storage withholds what it may well hold. A bucket or a file
/// that does not exist is no such case.
pub fn is_denial(message: &str) -> bool {
    // S3 answers 400 to a token that it does not know, and to a signature for another region.
    let of_buckets = ["301 Moved", "400 Bad Request", "401 Unauthorized", "403 Forbidden", "501 Not", BAD_CERTIFICATE];
    let of_disks = ["(os error 1)", "(os error 13)", "(os error 40)"];
    of_buckets.iter().chain(&of_disks).any(|sign| message.contains(sign)) && !message.contains("InvalidBucketName")
}

/// The library hides the URLs of its requests to Azure, since they hold the SAS token, but not that of a deletion.
pub(crate) fn without_signature(error: object_store::Error) -> object_store::Error {
    let object_store::Error::Generic { store: store @ "MicrosoftAzure", source } = error else { return error };
    let message = source.to_string();
    let words = message.split(' ').map(|word| word.split_once('?').map_or(word, |(url, _)| url));
    object_store::Error::Generic { store, source: words.collect::<Vec<_>>().join(" ").into() }
}

pub(crate) fn root_cause<'a>(error: &'a (dyn std::error::Error + 'static)) -> &'a dyn std::error::Error {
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
