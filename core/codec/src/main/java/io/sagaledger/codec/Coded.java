package io.sagaledger.codec;

/** A constant with an explicit code from 0 to 255, so that the order of an enum's constants is not part of any format. */
public interface Coded {
    int getCode();
}
