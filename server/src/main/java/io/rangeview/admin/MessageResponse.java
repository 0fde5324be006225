package io.rangeview.admin;

/** The body of an error, and of a response that has no other result. */
public record MessageResponse(String message) {}
