# TAK protocol version 1

**Problem.** ATAK sends protobuf on a mesh by default, so a multicast feed saw no device.

**Options.** A second decoder and encoder would repeat every rule about echoes, alerts and markings. Chosen: `TakProtobuf` converts
a message to its XML and back, with the field numbers of the protocol and protobuf's coded streams. An outgoing event is thus parsed once more; the
clients share a cache of 4,096 converted events. That cost was not measured.

**Negotiation.** `TakNegotiator` offers the version to every TAK client, and converts its output after a request. An incoming frame
shows its format by its first byte, so plain TCP feeds read both without any state. The tests use frames written from the
protocol's definition. On real posts, node-cot 12.23.0 also read the output and wrote an input. ATAK was not tried.

**A contact's endpoint is not passed on.** ATAK lists a marker with an endpoint as a contact, and offers chat and "send to". A post
carries neither, and discards addressed events, so a user's message would vanish while it looked sent. The check for that feature is therefore
replaced: team and role arrive, and the endpoint does not (`CotTrackFieldsTest`).
