# A draft's review did not show all that is signed

- **Found by:** a model tester of payout files.
- **How it showed:** Two keys that differ after 40 bytes looked alike, and both drafts were approved and paid. A reservation of 1,050.00 showed only `operation.amount: 105000`. The generation and the cosigners' attempts were missing too.
- **Cause:** The review escaped the key with the function for error messages, which truncates. It described only postings, and a reservation has none.
- **Fix:** It prints the whole key, in quotes if it begins or ends with a space. Each raw amount says `minor units`, and there are lines for the reservation's terms, the generation and each cosigner.
- **Test:** `test_review_shows_the_whole_key_the_cosigners_and_the_terms_of_a_reservation`.
- **Cost:** The JSON gains `generation`, `cosigners` and `reservation`.
